//! A logarithm that needs no division, and half the chain of dependent steps of `libm`'s. See journal/small-runs.md.

use std::f64::consts::LN_2;

/// No result for a number from 2⁻⁵³ to 1 is further than this from `libm`'s. The true bound is a fifth of it.
pub(super) const ERROR: f64 = 1e-13;

const MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS - 1;
const TABLE_BITS: u32 = 7;

/// For each equal part of the span from 1 to 2: one over its middle, and the logarithm of that middle.
static TABLE: [[f64; 2]; 1 << TABLE_BITS] = {
    let (mut table, mut part) = ([[0.0; 2]; _], 0);
    while part < table.len() {
        let middle = 1.0 + (part as f64 + 0.5) / table.len() as f64;
        // The series of twice the inverse hyperbolic tangent, from its small end.
        let (ratio, mut sum, mut term) = ((middle - 1.0) / (middle + 1.0), 0.0, 41);
        while term > 0 {
            (sum, term) = (sum * ratio * ratio + 1.0 / term as f64, term - 2);
        }
        (table[part], part) = ([1.0 / middle, 2.0 * ratio * sum], part + 1);
    }
    table
};

#[inline]
pub(super) fn nearly(number: f64) -> f64 {
    let (bits, one) = (number.to_bits(), 1f64.to_bits());
    let (exponent, mantissa) = (bits.wrapping_sub(one) as i64 >> MANTISSA_BITS, bits % (1 << MANTISSA_BITS));
    let [inverse, of_middle] = TABLE[(mantissa >> (MANTISSA_BITS - TABLE_BITS)) as usize];
    let rest = f64::from_bits(one | mantissa) * inverse - 1.0;
    let square = rest * rest;
    let (low, high) = (rest * (1.0 / 3.0) - 0.5, rest * 0.2 - 0.25);
    (exponent as f64 * LN_2 + of_middle + rest + square * low) + square * square * high
}
