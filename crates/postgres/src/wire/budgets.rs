//! The node's budgets for what its sessions hold beyond their usual buffers.
//!
//! No role can take a budget from the others. One may hold two thirds of it, and never more than seven eighths of what the
//! others have left. A role's requests wait in a queue of its own, so a small one never waits behind another role's large one.
//!
//! A session holds its statement while it waits for room to describe it, and both while it waits to bind it. So each [`ProtocolStep`] has
//! a queue of its own, and the earlier ones leave room for the later.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::stall::waiting_for;
use silt_host::{ByteBudget, Reservation};
use tokio::time::{sleep, timeout};

use crate::PostgresSettings;

/// A session has only a few things of each kind that is not [`SessionBudgets::lasting`], so those up to this size count as part of its
/// connection. So do its first prepared statements, up to this size together.
pub(crate) const FREE_BYTES: usize = 64 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What a session wants memory for, in the order of the extended protocol.
#[derive(Clone, Copy)]
pub(crate) enum ProtocolStep {
    Parse,
    Describe,
    /// Binding and running a statement, and whatever has no earlier step.
    Run,
}

impl ProtocolStep {
    /// Sessions at this step take no more once they hold this many quarters of what their role may.
    fn quarters(self) -> u64 {
        match self {
            Self::Parse => 2,
            Self::Describe => 1,
            Self::Run => 4,
        }
    }
}

/// One session's view of the budgets.
#[derive(Clone)]
pub(crate) struct SessionBudgets {
    /// For long messages, from their headers until they have been answered.
    messages: RoleBudget,
    /// For what gives way to the next of its kind: the unnamed statement and portal.
    passing: RoleBudget,
    /// For a long row while it is being sent. A session waits for this while it holds its portal, so the two cannot share a budget.
    rows: RoleBudget,
    /// For what stays until its client lets it go: prepared statements, portals, savepoints and settings.
    lasting: RoleBudget,
    allowance: ByteBudget,
}

/// Memory in a budget, which is given back when this is dropped.
#[derive(Default)]
pub(crate) struct HeldMemory {
    _of_all: Option<Reservation>,
    of_role: Option<Reservation>,
    _of_step: Option<Reservation>,
}

impl HeldMemory {
    pub fn is_in_a_share(&self) -> bool {
        self.of_role.is_some()
    }
}

impl SessionBudgets {
    /// Budgets for a client that has not logged in. Clones share them.
    pub fn new(settings: &PostgresSettings) -> Self {
        let budget = |limit_bytes| RoleBudget {
            all: ByteBudget::new(limit_bytes),
            shares: Arc::default(),
            own: Arc::default(),
            max_wait: settings.memory_timeout,
        };
        Self {
            messages: budget(settings.message_buffer_bytes),
            passing: budget(settings.session_bytes / 3),
            rows: budget(settings.session_bytes / 3),
            lasting: budget(settings.session_bytes / 3),
            allowance: ByteBudget::new(0),
        }
    }

    /// From now on, this clone belongs to one session of a role.
    pub fn charge_to(&mut self, role: RoleId) {
        for budget in [&mut self.messages, &mut self.passing, &mut self.rows, &mut self.lasting] {
            budget.charge_to(role);
        }
        self.allowance = ByteBudget::new(FREE_BYTES as u64);
    }

    /// A message that needs more than a whole share waits until it is its role's only one.
    pub(super) async fn for_message(&self, step: ProtocolStep, bytes: usize) -> Result<HeldMemory> {
        self.messages.wait_for(step, (bytes as u64).min(self.messages.share_bytes())).await
    }

    pub async fn for_passing(&self, step: ProtocolStep, bytes: usize) -> Result<HeldMemory> {
        self.passing.take_if_long(step, bytes).await
    }

    /// Whether sessions that are between statements should give back what they hold of that.
    pub fn is_passing_scarce(&self) -> bool {
        self.passing.all.used_bytes() > self.passing.share_bytes() / 4
    }

    pub(super) async fn for_row(&self, bytes: usize) -> Result<HeldMemory> {
        self.rows.take_if_long(ProtocolStep::Run, bytes).await
    }

    /// Room for rows that are written ahead of the socket. They take so little of the budget that they keep no role from its share.
    pub fn try_for_rows_ahead(&self, bytes: usize) -> Option<HeldMemory> {
        let all = &self.rows.all;
        let held = HeldMemory { _of_all: Some(all.reserve(bytes as u64)), ..HeldMemory::default() };
        (all.used_bytes() <= all.limit_bytes() / 5).then_some(held)
    }

    /// Fails if [`Self::for_row`] could never succeed.
    pub fn check_row(&self, bytes: usize) -> Result<()> {
        self.rows.check_size(bytes as u64)
    }

    /// It does not wait, because what fills this budget is not about to go.
    pub fn for_lasting(&self, bytes: usize) -> Result<HeldMemory> {
        let own = self.allowance.reserve(0);
        if own.try_grow(bytes as u64) {
            return Ok(HeldMemory { _of_all: Some(own), ..HeldMemory::default() });
        }
        self.lasting.check_size(bytes as u64)?;
        self.lasting.try_take(ProtocolStep::Run, bytes as u64).ok_or_else(|| {
            Error::over_budget(
                "prepared statements, cursors and savepoints fill this role's share of the node's memory",
            )
        })
    }
}

#[derive(Clone)]
struct RoleBudget {
    all: ByteBudget,
    /// The share of each role that has a session.
    shares: Arc<Mutex<HashMap<RoleId, Weak<RoleShare>>>>,
    own: Arc<RoleShare>,
    max_wait: Duration,
}

#[derive(Default)]
struct RoleShare {
    held: ByteBudget,
    steps: [StepShare; 3],
}

#[derive(Default)]
struct StepShare {
    held: ByteBudget,
    queue: tokio::sync::Mutex<()>,
}

impl RoleBudget {
    fn charge_to(&mut self, role: RoleId) {
        let mut shares = self.shares.lock();
        self.own = shares.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let share = Arc::default();
            shares.insert(role, Arc::downgrade(&share));
            share
        });
    }

    fn share_bytes(&self) -> u64 {
        self.all.limit_bytes() / 3 * 2
    }

    fn check_size(&self, bytes: u64) -> Result<()> {
        if bytes > self.share_bytes() {
            let message = format!("a row or a statement of {} MiB is too large for this node's memory", bytes >> 20);
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    fn try_take(&self, step: ProtocolStep, bytes: u64) -> Option<HeldMemory> {
        let _alone = self.shares.lock();
        let own_bytes = self.own.held.used_bytes();
        let left_by_others = (self.all.limit_bytes() + own_bytes).saturating_sub(self.all.used_bytes());
        let max_bytes = self.share_bytes().min(left_by_others / 8 * 7);
        let of_step = &self.own.steps[step as usize].held;
        (own_bytes + bytes <= max_bytes && of_step.used_bytes() * 4 <= max_bytes * step.quarters()).then(|| {
            HeldMemory {
                _of_all: Some(self.all.reserve(bytes)),
                of_role: Some(self.own.held.reserve(bytes)),
                _of_step: Some(of_step.reserve(bytes)),
            }
        })
    }

    async fn take_if_long(&self, step: ProtocolStep, bytes: usize) -> Result<HeldMemory> {
        if bytes <= FREE_BYTES {
            return Ok(HeldMemory::default());
        }
        self.check_size(bytes as u64)?;
        Box::pin(self.wait_for(step, bytes as u64)).await
    }

    /// The time runs only at the head of the queue, so a long queue that keeps moving fails nobody.
    async fn wait_for(&self, step: ProtocolStep, bytes: u64) -> Result<HeldMemory> {
        let taken = async {
            loop {
                match self.try_take(step, bytes) {
                    Some(held) => return held,
                    None => sleep(POLL_INTERVAL).await,
                }
            }
        };
        let in_turn = async {
            let _turn = self.own.steps[step as usize].queue.lock().await;
            timeout(self.max_wait, taken).await
        };
        let waited = waiting_for(|| "memory for a message".to_owned(), in_turn).await;
        waited.map_err(|_| Error::over_budget("other long messages and rows fill this node's memory"))
    }
}
