package compat

// This file opens all that 0.5.0 stored.

const rulesFour = "testdata/rules4"
