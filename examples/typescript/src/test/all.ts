// Runs all the tests on one cluster.

import "./calls.js";
import "./grants.js";
import "./ids.js";
import "./results.js";
import "./transport.js";
