# A-393 to A-397: Kafka mirrors across the upgrade

Found by an independent test of the upgrade from `1cfe6aed`, by a model. That release noted less about a topic, and the new code took what was missing for a fact.

| id | how it showed | cause | fix |
|---|---|---|---|
| A-393 | A rename in the first record gave older rows the default. | A column with no history did not count as present. | It does, and the record before gives the order. That follows a second rename of a column too. |
| A-394 | `RECOPY TABLE` kept the default that the release had given a renamed column. | A copy trusted every noted default. | It looks again, and uses the noted one only if the column was added. |
| A-395 | An old column's nulls got a dropped column's values. | Every column with no history was taken for a new one. | Only one that earlier records lacked can be renamed. |
| A-396 | A compacted topic stopped as over a day behind. | The time up to which all was read became 1970. | It is that of the last record that was read. |
| A-397 | A column that had become a text stayed a number after a new snapshot. | The last records alone made Silt's type look like a user's choice. | The topic's first records are read too. |

**Tests.** The unit tests of `kafka/shapes.rs` have the first three. The cases of A-396 and A-397 start from a cluster and a broker that `1cfe6aed` left.

**What remains.** A partition that was quiet for longer than `delete.retention.ms`, and is then compacted during the upgrade, still stops its source.
If the topic has no record of a column's old type at the upgrade, nothing tells who chose it. The changelog has the step for that.
