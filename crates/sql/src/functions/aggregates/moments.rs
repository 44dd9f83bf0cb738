//! The count, sums and centred second moments of a set of points, from which every statistical aggregate is computed.
//!
//! Points are added by the method of Youngs and Cramer, and sets are merged by that of Chan, Golub and LeVeque. Both
//! avoid subtracting two large sums of squares. An infinity or a NaN makes the second moments NaN, even if it is alone.
//! So squares that are infinite mean that finite points have overflowed, and they stay so.

/// One coordinate of the points.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Axis {
    pub sum: f64,
    /// The sum of the squared distances from the mean.
    pub squares: f64,
}

impl Axis {
    /// `between` is what the gap between the two means adds to the squares.
    fn merge(&mut self, other: Self, between: f64) {
        let (sum, squares) = (self.sum + other.sum, self.squares + (other.squares + between));
        let were_finite = self.squares.is_finite() && other.squares.is_finite();
        let overflows = were_finite && !(sum.is_finite() && squares.is_finite());
        let has_overflowed = overflows || self.squares.is_infinite() || other.squares.is_infinite();
        *self = Self { sum, squares: if has_overflowed { f64::INFINITY } else { squares } };
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Moments {
    pub count: f64,
    pub x: Axis,
    pub y: Axis,
    /// The sum of the products of each point's two distances from the means.
    pub products: f64,
}

const FLOATS: usize = 6;
pub(super) const ENCODED_BYTES: usize = FLOATS * size_of::<f64>();

impl Moments {
    pub(crate) fn of_point(x: f64, y: f64) -> Self {
        // Adding zero turns -0 into 0, so that equal points have equal encodings.
        let axis = |value: f64| Axis { sum: value + 0.0, squares: if value.is_finite() { 0.0 } else { f64::NAN } };
        let (x, y) = (axis(x), axis(y));
        Self { count: 1.0, x, y, products: x.squares + y.squares }
    }

    /// Has the same result as merging the point, and is several times as quick if that is finite, lies on the x axis and has others before it.
    #[inline(always)]
    pub fn add(&mut self, point: Self) {
        let (count, sum) = (self.count + 1.0, self.x.sum + point.x.sum);
        let gap = point.x.sum * count - sum;
        let squares = self.x.squares + gap * gap / (count * self.count);
        // Any overflow or NaN, and a first point, shows in the squares.
        if squares.is_finite() && point.y.sum == 0.0 && self.y.sum == 0.0 {
            (self.count, self.x) = (count, Axis { sum, squares });
        } else {
            self.merge(point);
        }
    }

    pub fn merge(&mut self, other: Self) {
        if other.count == 0.0 {
            return;
        }
        if self.count == 0.0 {
            *self = other;
            return;
        }
        let count = self.count + other.count;
        let is_one_point = other.count == 1.0;
        // How far apart the two means are, and what the product of two such gaps adds to a second moment.
        let gap = |ours: Axis, theirs: Axis| match is_one_point {
            true => theirs.sum * count - (ours.sum + theirs.sum),
            false => theirs.sum / other.count - ours.sum / self.count,
        };
        let divisor = if is_one_point { count * self.count } else { count / (self.count * other.count) };
        let (x_gap, y_gap) = (gap(self.x, other.x), gap(self.y, other.y));
        self.x.merge(other.x, x_gap * x_gap / divisor);
        self.y.merge(other.y, y_gap * y_gap / divisor);
        self.products += other.products + x_gap * y_gap / divisor;
        self.count = count;
    }

    pub fn has_overflowed(&self) -> bool {
        self.x.squares.is_infinite() || self.y.squares.is_infinite()
    }

    /// The form in which a partial aggregate travels.
    pub fn encode(&self) -> [u8; ENCODED_BYTES] {
        let floats = [self.count, self.x.sum, self.x.squares, self.y.sum, self.y.squares, self.products];
        let mut bytes = [0; ENCODED_BYTES];
        bytes.copy_from_slice(floats.map(f64::to_le_bytes).as_flattened());
        bytes
    }

    pub fn decode(bytes: &[u8; ENCODED_BYTES]) -> Self {
        let floats: [f64; FLOATS] = std::array::from_fn(|index| f64::from_le_bytes(bytes.as_chunks().0[index]));
        let [count, x_sum, x_squares, y_sum, y_squares, products] = floats;
        Self { count, x: Axis { sum: x_sum, squares: x_squares }, y: Axis { sum: y_sum, squares: y_squares }, products }
    }
}

impl FromIterator<Moments> for Moments {
    fn from_iter<I: IntoIterator<Item = Self>>(sets: I) -> Self {
        let mut all = Self::default();
        sets.into_iter().for_each(|set| all.merge(set));
        all
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn adding_a_point_is_merging_it() {
        let values = [0.0, -2.5, 7.0, 1e200, f64::MAX, f64::INFINITY, f64::NAN];
        for xs in itertools::repeat_n(values, 4).multi_cartesian_product() {
            let (mut added, mut merged) = (Moments::default(), Moments::default());
            for (&x, y) in xs.iter().zip([0.0, 1.0, -1.0, 0.0].map(|y| y * f64::from(xs[0] == 7.0))) {
                added.add(Moments::of_point(x, y));
                merged.merge(Moments::of_point(x, y));
            }
            assert_eq!(format!("{added:?}"), format!("{merged:?}"), "{xs:?}");
        }
    }

    #[test]
    fn the_moments_do_not_depend_on_how_the_points_were_divided() {
        let values = [3.0, -4.0, 10.0, 7.0, 7.0, 1.0].map(|offset| Moments::of_point(1e6 + offset, 0.0));
        for cut in 0..=values.len() {
            let (left, right) = values.split_at(cut);
            let parts = [left, right].map(|part| part.iter().copied().collect::<Moments>().encode());
            let all: Moments = parts.iter().map(Moments::decode).collect();
            assert_eq!(all.count, 6.0);
            assert!((all.x.squares - 128.0).abs() < 1e-9, "{all:?}");
        }
    }
}
