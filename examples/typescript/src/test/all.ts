// Runs all the tests on one cluster.

import "./arguments.js";
import "./calls.js";
import "./grants.js";
import "./ids.js";
import "./results.js";
import "./rights.js";
import "./transport.js";
