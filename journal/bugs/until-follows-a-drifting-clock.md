# until-follows-a-drifting-clock

Its finder, cause, fix and test are with [until-distrusts-a-mended-clock](until-distrusts-a-mended-clock.md).
