# The dashboard said more than it knew

An independent test found four such places.

| it showed | cause | fix | test |
|---|---|---|---|
| Ten long waits as if they were all, and two wide jobs filled them. | The list was cut without a word. | The holders' sessions take turns at the rows, and the other records are counted and linked below. | `TestAWideJobHidesNoOtherLongWait` |
| "Partly serving", with one shard down and the other frozen. | A frozen shard has a leader, and so counted as serving. | It takes a shard that is up and thawed. | `TestNothingIsPartlyServedWhileTheShardsThatAreUpRefuseAll` |
| "There are none", under "Some shards are left out". | Five empty lists spoke for the whole cluster. | Each adds "in the shards that answer". | `TestAnEmptyListSpeaksOnlyForTheShardsThatAnswer` |
| A write, for an `Apply` that its floor refused. | The page named a lock's mode as if it were the outcome. | The timeline says "wrote nothing". The hottest records count requests "to read" and "to write". | `TestARefusedApplyWroteNothing` |

**Cost.** The long waits can have a link for each record that the witnesses list.
