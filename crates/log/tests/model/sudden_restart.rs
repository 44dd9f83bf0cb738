//! Why no rule lets B restart at the very moment at which A is lost.
//!
//! There are two histories after which B, C and the bucket are exactly alike. In one B has only restarted. In the other A and B have
//! acknowledged a write, and B is back on its earlier disk. So a rule that goes on after the first loses a write after the second.

use crate::state::{Budget, Set, State};
use crate::steps::{Step, take};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

fn after(history: &[Step]) -> State {
    let first = State::first(3, Budget { writes: 2, restarts: 1, other_restarts: 1, pledges: 2, ..Budget::default() });
    let together = [Step::Write(A), Step::Replicate(A, B), Step::Replicate(A, C)];
    together
        .iter()
        .chain(history)
        .fold(first, |state, &step| take(&state, step, None).expect("the step is possible").unwrap())
}

#[test]
fn a_sudden_restart_cannot_be_told_from_a_lost_write_even_if_writes_wait_for_pledges() {
    let partners = Set::from_iter([A, B]);
    let pledging = [
        Step::Pledge { me: A, partners },
        Step::Ask(B, A),
        Step::ReceiveOffer { me: B, pledge: 1 },
        Step::Pledge { me: B, partners },
        Step::Ask(A, B),
        Step::ReceiveOffer { me: A, pledge: 0 },
    ];
    let forgetting = [Step::Write(A), Step::Replicate(A, B), Step::LoseDisk { me: B, entries: 1, pledges: Set(0) }];
    let all_but_a = |state: &State| (state.processes[B..].to_vec(), state.revoked, state.being_put);

    let harmless = after(&[Step::Restart(B)]);
    for before_the_write in [&[][..], &pledging] {
        let harmful = after(&[before_the_write, &forgetting].concat());
        assert!(all_but_a(&harmful) == all_but_a(&harmless));
        assert_eq!((harmless.acknowledged.len(), harmful.acknowledged.len()), (1, 2));
        assert!(
            harmful.processes[B..=C].iter().all(|process| process.disk.log == harmless.acknowledged),
            "only A has the write"
        );
    }
}
