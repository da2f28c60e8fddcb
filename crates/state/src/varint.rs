//! Lengths and offsets in as few bytes as they need: seven bits in each, the lowest first.

pub(crate) fn put(bytes: &mut Vec<u8>, mut number: usize) {
    assert!(number < 1 << 28, "nothing that is stored is so long");
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

pub(crate) fn take(bytes: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *bytes.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
