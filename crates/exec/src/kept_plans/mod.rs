//! What the planner's cache is made of: plans that hold no snapshot, and a place for them that is bounded in bytes.

mod cache;
mod stand_ins;
mod weight;

pub use self::cache::{FixedHasher, Kept, KeptPlans};
pub use self::stand_ins::{Layouts, Sizes, StandIn};
pub use self::weight::PlanWeight;
