# until-misses-setback-with-all-up

Its finder, cause, fix and test are with [until-takes-right-clock-for-slow](until-takes-right-clock-for-slow.md).
