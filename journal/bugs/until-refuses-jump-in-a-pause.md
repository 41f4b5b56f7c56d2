# `restore --until` refused a moment at which a clock jumped during another's pause

It shares its finder, cause, fix and test with [until-trusts-jump-beside-distant-witness](until-trusts-jump-beside-distant-witness.md). The paused witness's times stood still, and were taken for the ones that ran evenly.
