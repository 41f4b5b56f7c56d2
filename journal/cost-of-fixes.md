# What the fixes of 0.5.0 cost

They have not been timed yet.
