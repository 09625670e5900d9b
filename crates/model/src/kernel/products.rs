//! Adding up products of whole words by long multiplication, since vectors multiply only half words.

const HALF: u32 = u32::BITS;

/// A sum of up to [`Products::MOST`] products, which wraps round.
#[derive(Clone, Copy, Default)]
pub struct Products {
    /// By the power of 2³² that they stand for: the sums of the partial products, which wrap round, and of their high halves.
    sums: [u64; 3],
    highs: [u64; 2],
}

impl Products {
    /// So few can't overflow a sum of half words.
    pub const MOST: usize = 1 << 30;

    /// Adds that of two `factors`.
    #[inline(always)]
    pub fn add(&mut self, factors: [u64; 2]) {
        let [[a, b], [c, d]] = factors.map(|it| [it % (1 << HALF), it >> HALF]);
        for (power, product) in [(0, a * c), (1, a * d), (1, b * c)] {
            self.sums[power] = self.sums[power].wrapping_add(product);
            self.highs[power] += product >> HALF;
        }
        self.sums[2] = self.sums[2].wrapping_add(b * d);
    }

    /// The sum.
    #[inline(always)]
    pub fn total(self) -> u128 {
        let Self { sums, highs } = self;
        let [low, middle] = [0, 1].map(|nth| {
            (u128::from(highs[nth]) << HALF) + u128::from(sums[nth].wrapping_sub(highs[nth] << HALF))
        });
        low.wrapping_add(middle << HALF).wrapping_add(u128::from(sums[2]) << u64::BITS)
    }
}
