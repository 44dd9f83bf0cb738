//! What the planner's cache is made of: plans that hold no snapshot, and a place for them that is bounded in bytes.

mod cache;
mod stand_ins;
mod weight;

pub(crate) use self::cache::{FixedHasher, Kept, KeptPlans};
pub(crate) use self::stand_ins::{Layouts, Sizes, StandIn};
pub(crate) use self::weight::PlanWeight;
