//! Holds the feeds' record against the promises.
//!
//! Each read *claims* a sequence number for every source, by reading `progress` in its snapshot. Its rows must be
//! exactly those of its claim; the claim must lie between what was acknowledged before the read and what was sent
//! before its reply; and all claims must fall into one order that agrees with real time.

use crate::history::Call;

/// An attempt at a sequence number. The reply says whether its row counts were right.
pub type Send = Call<i64, bool>;
/// Its rows are `source, sequence, row count, digest`.
pub type Read = Call<(), Vec<Vec<i64>>>;

/// Takes each source's digests by sequence number, and its attempts in order.
pub fn check(sources: &[(&[[i64; 2]], &[Send])], reads: &[Read]) -> Vec<String> {
    let mut violations = Vec::new();
    let mut claims: Vec<_> =
        reads.iter().filter(|read| read.reply().is_some()).map(|read| (read, Vec::new())).collect();
    if claims.is_empty() {
        violations.push("no read of the feeds was ever answered".to_owned());
    }
    for (id, &(digests, sends)) in sources.iter().enumerate() {
        for send in sends.iter().filter(|send| send.reply() == Some(&false)) {
            violations.push(format!("source {id} was told a wrong row count: {send:?}"));
        }
        let possible: Vec<_> = sends.iter().filter(|send| !send.was_refused()).collect();
        let certain: Vec<_> = sends.iter().filter(|send| send.reply().is_some()).collect();
        let last = |sends: &[&Send], count: usize| sends[..count].last().map_or(0, |send| send.request);
        for (read, claim) in &mut claims {
            let rows: Vec<_> = read.reply().into_iter().flatten().filter(|row| row[0] == id as i64).collect();
            let (sequence, digest) = rows.first().map_or((0, [0, 0]), |row| (row[1], [row[2], row[3]]));
            let least = last(&certain, certain.partition_point(|send| send.end < read.start));
            let most = last(&possible, possible.partition_point(|send| send.start <= read.end));
            let wrong = match sequence {
                _ if sequence < least => Some(format!("misses sequence {least}, which was acknowledged")),
                _ if sequence > most => Some(format!("is past sequence {most}, the last that can have committed")),
                _ if rows.len() > 1 || digests[sequence as usize] != digest => {
                    Some(format!("has wrong rows; their count and digest are {:?}", digests[sequence as usize]))
                }
                _ => None,
            };
            violations.extend(wrong.map(|wrong| format!("a read of source {id} {wrong}: {read:?}")));
            claim.push(sequence);
        }
    }

    claims.sort_by(|(_, a), (_, b)| a.cmp(b));
    let mut latest_start = 0;
    let groups: Vec<_> = claims.chunk_by(|(_, a), (_, b)| a == b).collect();
    for pair in groups.windows(2) {
        let ((before, earlier), (after, later)) = (&pair[0][0], &pair[1][0]);
        if earlier.iter().zip(later).any(|(earlier, later)| earlier > later) {
            violations.push(format!("two reads saw the sources in different orders: {before:?} and {after:?}"));
        }
        latest_start = pair[0].iter().map(|(read, _)| read.start).fold(latest_start, u64::max);
        for (read, _) in pair[1].iter().filter(|(read, _)| read.end < latest_start) {
            violations.push(format!("the read that began at {latest_start} saw less than an earlier one: {read:?}"));
        }
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Outcome::{self, Acknowledged, Refused, Unknown};

    /// Two sources each send sequence 1 from time 10 to 20. A read is its start, its end, and its rows.
    fn verdict(outcome: Outcome<bool>, reads: &[(u64, u64, &[[i64; 4]])]) -> String {
        let sends = [Call { node: String::new(), start: 10, end: 20, request: 1, outcome }];
        let read = |&(start, end, rows): &(u64, u64, &[[i64; 4]])| {
            let outcome = Acknowledged(rows.iter().map(|row| row.to_vec()).collect());
            Call { node: String::new(), start, end, request: (), outcome }
        };
        check(&[(&[[0, 0], [5, 77]][..], &sends[..]); 2], &reads.iter().map(read).collect::<Vec<_>>()).join("\n")
    }

    const FIRST: [i64; 4] = [0, 1, 5, 77];
    const SECOND: [i64; 4] = [1, 1, 5, 77];

    #[test]
    fn a_true_record_passes() {
        assert_eq!(verdict(Acknowledged(true), &[(0, 5, &[]), (12, 14, &[SECOND]), (21, 22, &[FIRST, SECOND])]), "");
    }

    #[test]
    fn each_broken_promise_is_caught() {
        let unknown = || Unknown(String::new());
        assert!(verdict(Acknowledged(true), &[(21, 22, &[FIRST])]).contains("misses sequence 1"));
        assert!(verdict(Acknowledged(false), &[(0, 1, &[])]).contains("wrong row count"));
        assert!(verdict(Refused(String::new()), &[(21, 22, &[FIRST])]).contains("past sequence 0"));
        assert!(verdict(unknown(), &[(21, 22, &[[0, 1, 6, 77]])]).contains("wrong rows"));
        assert!(verdict(unknown(), &[(21, 22, &[[0, 0, 5, 77]])]).contains("wrong rows"));
        assert!(verdict(unknown(), &[(21, 22, &[FIRST, FIRST])]).contains("wrong rows"));
        assert!(verdict(unknown(), &[(21, 22, &[FIRST]), (21, 22, &[SECOND])]).contains("different orders"));
        assert!(verdict(unknown(), &[(21, 22, &[FIRST]), (23, 24, &[])]).contains("saw less"));
        assert!(verdict(unknown(), &[]).contains("ever answered"));
    }
}
