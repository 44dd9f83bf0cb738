//! Decides whether an operator may have more memory.
//!
//! Memory cannot be taken back from an operator. One that can spill gives way only when it next asks for more. So what such
//! operators hold must not fail one that needs a little now, and there are two kinds of request:
//!
//! - **Working memory** is what an operator needs to handle a batch or two. Only what cannot spill counts against it, so it may
//!   take its query up to half as much again as the limit, until the others have spilled.
//! - **Growth** is all the rest. It stops at the limit, and well before that if the operator can spill.
//!
//! Rows on their way between nodes are treated as those that can spill are, since how many there are depends on which node runs first.
//!
//! A query's limit is half of the node's budget. These sixteenths of the budget may be in use:
//!
//! | after a grant of | |
//! |---|---|
//! | growth, to a [demoted](super::fairness) query | 12 |
//! | other growth | 14 |
//! | working memory | 15 |
//! | anything, to a small query | 16 |
//!
//! A cursor holds its memory for as long as its client likes. So the large queries of any role but `silt` stop at three quarters
//! of what other roles have left. Its small ones stop at fifteen sixteenths of that, or thirteen of the whole budget.

use datafusion::execution::memory_pool::MemoryConsumer;
use silt_scan::join_output::BUILD_SIDE;
use silt_sql::scratch::FUNCTION_RESULT;

/// A query is small while it holds no more than this fraction of the node's budget.
const SMALL_FRACTION: usize = 128;
/// No operator has more working memory than this fraction of its query's limit, unless one batch takes that.
const WORKING_FRACTION: usize = 32;
/// Spilling a join writes all of its other side too. So one whose query has built on less than this fraction of the node's budget
/// does not spill for the sake of other queries, and waits for them instead.
const SMALL_BUILD_FRACTION: usize = 8;
/// A query's broadcasts may take this fraction of the node's budget.
const BROADCAST_FRACTION: usize = 4;

/// What an operator does with its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MemoryUse {
    /// A hash join's build side, before it has spilled.
    Build,
    Exchange,
    Sort,
    /// Any other operator that can spill.
    Spiller,
    /// A partial aggregate inside a scan. It emits its groups when it is refused.
    Flusher,
    /// It never holds more than a few batches.
    Working,
    /// The rows that a stage keeps for all the nodes that read them. It takes memory without asking.
    Broadcast,
    /// The buffers of a stream between nodes. They take memory without asking too, and empty as soon as their reader goes on.
    Network,
    /// It may take as much again as it has reserved. A join without keys copies its left side into one batch. A recursion doubles its
    /// hash table, and its batches can be so small that their bookkeeping outweighs their rows.
    Understated,
    Other,
}

impl MemoryUse {
    pub fn of(consumer: &MemoryConsumer) -> Self {
        let is = |start: &str| consumer.name().starts_with(start);
        match consumer.can_spill() {
            _ if ["CrossJoinExec", "NestedLoopJoinLoad", "RecursiveQuery"].into_iter().any(is) => Self::Understated,
            true if consumer.name() == BUILD_SIDE => Self::Build,
            true if is("RepartitionExec") => Self::Exchange,
            true if is("ExternalSorter") => Self::Sort,
            true => Self::Spiller,
            false if is("FusedExec") => Self::Flusher,
            false if is(FUNCTION_RESULT) || is("SortPreservingMergeExec") => Self::Working,
            false if is("BroadcastExec") => Self::Broadcast,
            false if is("WorkerConnection") || is("NetworkBoundary") => Self::Network,
            false => Self::Other,
        }
    }

    fn can_spill(self) -> bool {
        matches!(self, Self::Build | Self::Exchange | Self::Sort | Self::Spiller)
    }

    fn is_fixed(self) -> bool {
        !self.can_spill() && !matches!(self, Self::Flusher | Self::Broadcast | Self::Network)
    }
}

/// What one query holds on this node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Holdings {
    pub total_bytes: usize,
    /// What its operators will not give back before they end.
    fixed_bytes: usize,
    understated_bytes: usize,
    build_bytes: usize,
    broadcast_bytes: usize,
    /// What the node has set aside for it. It may have this much whatever other queries hold.
    pub claimed_bytes: usize,
    /// How many of its operators can spill.
    pub spillers: usize,
}

impl Holdings {
    pub fn add(&mut self, usage: MemoryUse, bytes: isize) {
        let add = |total: &mut usize, is_counted: bool| {
            *total = total.saturating_add_signed(if is_counted { bytes } else { 0 });
        };
        add(&mut self.total_bytes, true);
        add(&mut self.fixed_bytes, usage.is_fixed());
        add(&mut self.understated_bytes, usage == MemoryUse::Understated);
        add(&mut self.build_bytes, usage == MemoryUse::Build);
        add(&mut self.broadcast_bytes, usage == MemoryUse::Broadcast);
    }

    /// What it takes of the node's budget.
    pub fn counted_bytes(&self) -> usize {
        self.total_bytes.max(self.claimed_bytes)
    }

    /// A query with more than this in broadcasts starts again without them. They may outlive it by a moment on its workers.
    pub fn has_large_broadcasts(&self, budget_bytes: usize) -> bool {
        self.broadcast_bytes > budget_bytes / BROADCAST_FRACTION
    }

    pub fn is_small(&self, budget_bytes: usize) -> bool {
        self.total_bytes <= budget_bytes / SMALL_FRACTION
    }
}

/// The node, as one query sees it.
#[derive(Clone, Copy)]
pub(super) struct NodeUsage {
    pub budget_bytes: usize,
    /// What the other queries hold.
    pub others_bytes: usize,
    /// How much of that is of the same role. It is absent if the role may take the whole budget.
    pub role_bytes: Option<usize>,
    pub is_demoted: bool,
}

impl NodeUsage {
    fn growth_sixteenths(&self) -> usize {
        if self.is_demoted { 12 } else { 14 }
    }

    /// Whether a large query may grow to this size.
    pub fn has_room_for(&self, query_bytes: usize) -> bool {
        self.is_within(self.growth_sixteenths(), query_bytes)
    }

    fn is_within(&self, sixteenths: usize, query_bytes: usize) -> bool {
        let leaves_room = self.role_bytes.is_none_or(|role_bytes| {
            let left_by_others = self.budget_bytes.saturating_sub(self.others_bytes.saturating_sub(role_bytes));
            // A small query must find room even if others have grown since the large ones of its role took theirs.
            let for_small = (self.budget_bytes / 16 * 13).min(left_by_others / 16 * 15);
            role_bytes + query_bytes <= if sixteenths == 16 { for_small } else { left_by_others / 4 * 3 }
        });
        leaves_room && self.others_bytes + query_bytes <= self.budget_bytes / 16 * sixteenths
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct MemoryRefusal {
    /// Whether the query would have had the memory if it were alone.
    pub is_crowded_out: bool,
    /// Whether the operator can do without.
    pub should_spill: bool,
}

#[derive(Clone, Copy)]
pub(super) struct MemoryRequest {
    pub usage: MemoryUse,
    pub held_bytes: usize,
    pub more_bytes: usize,
}

impl MemoryRequest {
    /// `query` already includes what is asked for.
    pub fn judge(&self, query: &Holdings, node: NodeUsage) -> Result<(), MemoryRefusal> {
        if self.more_bytes == 0 || self.is_allowed(query, node) {
            return Ok(());
        }
        let alone = NodeUsage { others_bytes: 0, role_bytes: None, ..node };
        let is_crowded_out = self.is_allowed(query, alone);
        let would_rather_wait = is_crowded_out && self.is_small_build(query, node);
        let should_spill = self.usage.can_spill() && !self.is_working(query, node) && !would_rather_wait;
        Err(MemoryRefusal { is_crowded_out, should_spill })
    }

    fn is_small_build(&self, query: &Holdings, node: NodeUsage) -> bool {
        self.usage == MemoryUse::Build && query.build_bytes <= node.budget_bytes / SMALL_BUILD_FRACTION
    }

    fn is_working(&self, query: &Holdings, node: NodeUsage) -> bool {
        let (limit, wanted) = (node.budget_bytes / 2, self.held_bytes + self.more_bytes);
        match self.usage {
            MemoryUse::Working => true,
            MemoryUse::Exchange => false,
            // With less, an operator would spill every few rows.
            usage if usage.can_spill() => {
                self.held_bytes == 0 || wanted <= limit / WORKING_FRACTION.max(4 * query.spillers)
            }
            _ => wanted <= limit / WORKING_FRACTION,
        }
    }

    fn is_allowed(&self, query: &Holdings, node: NodeUsage) -> bool {
        let (limit, wanted) = (node.budget_bytes / 2, self.held_bytes + self.more_bytes);
        let (is_small, is_working) = (query.is_small(node.budget_bytes), self.is_working(query, node));
        let is_claimed = query.total_bytes <= query.claimed_bytes;
        let sixteenths = match is_working {
            _ if is_small => 16,
            true => 15,
            false => node.growth_sixteenths(),
        };
        if !is_claimed && !node.is_within(sixteenths, query.total_bytes) {
            return false;
        }
        // An understated operator may grow only while there is room for all such operators to double what they held.
        let is_understated = self.usage == MemoryUse::Understated;
        let unreserved = if is_understated { query.understated_bytes - self.more_bytes } else { 0 };
        if is_working {
            let own = if self.usage.can_spill() { wanted } else { 0 };
            let abandoned = if query.has_large_broadcasts(node.budget_bytes) { query.broadcast_bytes } else { 0 };
            return query.fixed_bytes + own + unreserved <= limit && query.total_bytes - abandoned <= limit / 2 * 3;
        }
        let is_crowded = !is_claimed
            && !self.is_small_build(query, node)
            && node.others_bytes + query.total_bytes > node.budget_bytes / 64 * 3 * node.growth_sixteenths();
        query.total_bytes + unreserved <= limit && (is_small || !self.holds_too_much(query, limit, is_crowded))
    }

    /// Operators that can spill are made to do so well below the limit, the largest first. That leaves room for those that cannot.
    fn holds_too_much(&self, query: &Holdings, limit: usize, is_crowded: bool) -> bool {
        let soft_limit = match self.usage {
            // It spills each batch to a file of its own, so it waits longer. But it must leave room for its slowest reader.
            MemoryUse::Exchange => return self.held_bytes > 0 && query.total_bytes > limit / 4 * 3,
            // What it has not spilled stays held while the windows and joins above it do their work.
            MemoryUse::Sort => limit / 4,
            MemoryUse::Build | MemoryUse::Spiller => limit / 2,
            _ => return false,
        };
        let fair_bytes = query.total_bytes.min(soft_limit) / query.spillers.max(1);
        (query.total_bytes > soft_limit || is_crowded) && self.held_bytes + self.more_bytes > fair_bytes
    }
}

#[cfg(test)]
mod tests {
    use MemoryUse::*;

    use super::*;

    const WAITS: Result<(), MemoryRefusal> = Err(MemoryRefusal { is_crowded_out: true, should_spill: false });
    const GIVES_WAY: Result<(), MemoryRefusal> = Err(MemoryRefusal { is_crowded_out: true, should_spill: true });
    const FAILS: Result<(), MemoryRefusal> = Err(MemoryRefusal { is_crowded_out: false, should_spill: false });

    /// On a node of 256 MiB, in MiB. The last of the query's operators asks for more.
    fn verdict(others: usize, held: &[(MemoryUse, usize)], more: usize) -> Result<(), MemoryRefusal> {
        let mut query = Holdings { spillers: held.len(), ..Holdings::default() };
        let &(usage, own) = held.last().unwrap();
        held.iter().chain([&(usage, more)]).for_each(|&(usage, mib)| query.add(usage, (mib << 20) as isize));
        let node =
            NodeUsage { budget_bytes: 256 << 20, others_bytes: others << 20, role_bytes: None, is_demoted: false };
        MemoryRequest { usage, held_bytes: own << 20, more_bytes: more << 20 }.judge(&query, node)
    }

    #[test]
    fn what_can_spill_fails_no_operator_that_needs_working_memory() {
        for (usage, more) in [(Working, 40), (Spiller, 20), (Sort, 20), (Other, 2)] {
            assert_eq!(verdict(0, &[(Build, 60), (Exchange, 67), (usage, 0)], more), Ok(()), "{usage:?}");
            assert_eq!(verdict(0, &[(Other, 127), (usage, 0)], more), FAILS, "{usage:?}");
        }
        assert_eq!(verdict(0, &[(Build, 60), (Other, 60)], 10), FAILS);
    }

    #[test]
    fn rows_between_nodes_fail_no_operator_that_needs_working_memory() {
        for name in ["BroadcastExec[0]", "WorkerConnection", "NetworkBoundary"] {
            let between_nodes = MemoryUse::of(&MemoryConsumer::new(name));
            assert_eq!(verdict(0, &[(between_nodes, 60), (Working, 60), (Build, 0)], 20), Ok(()), "{name}");
            assert_eq!(verdict(0, &[(between_nodes, 60), (Working, 120), (Build, 0)], 10), FAILS, "{name}");
        }
        assert_eq!(verdict(0, &[(Broadcast, 170), (Working, 30), (Build, 0)], 20), Ok(()));
    }

    #[test]
    fn on_a_crowded_node_a_large_join_spills_and_a_small_one_waits() {
        assert_eq!(verdict(0, &[(Exchange, 1), (Build, 40)], 1), Ok(()));
        assert_eq!(verdict(140, &[(Exchange, 1), (Build, 40)], 1), GIVES_WAY);
        assert_eq!(verdict(200, &[(Exchange, 1), (Build, 20)], 1), Ok(()));
        assert_eq!(verdict(210, &[(Exchange, 1), (Build, 20)], 1), WAITS);
    }

    #[test]
    fn growth_leaves_working_memory_for_other_queries() {
        assert_eq!(verdict(220, &[(Other, 5)], 1), WAITS);
        assert_eq!(verdict(224, &[(Working, 5)], 1), Ok(()));
        assert_eq!(verdict(236, &[(Working, 5)], 1), WAITS);
    }
}
