// Runs all the tests on one cluster.

import "./arguments.js";
import "./books.js";
import "./calls.js";
import "./grants.js";
import "./ids.js";
import "./manual.js";
import "./network.js";
import "./results.js";
import "./rights.js";
import "./stream.js";
import "./transport.js";
import "./whole.js";
