//! Sizes as people write them, and how much memory this machine has.

const UNITS: [(&str, u64); 9] = [
    ("b", 1),
    ("kb", 1_000),
    ("mb", 1_000_000),
    ("gb", 1_000_000_000),
    ("tb", 1_000_000_000_000),
    ("kib", 1 << 10),
    ("mib", 1 << 20),
    ("gib", 1 << 30),
    ("tib", 1 << 40),
];

/// Bytes, or like `128MB` or `1.5GiB`.
pub fn parse(text: &str) -> Result<u64, String> {
    let text = text.trim().to_ascii_lowercase();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit = UNITS.iter().find(|(name, _)| name.starts_with(unit));
    match (number.trim().parse::<f64>(), unit) {
        (Ok(number), Some(&(_, bytes))) if (0.0..1e18).contains(&(number * bytes as f64)) => {
            Ok((number * bytes as f64).round() as u64)
        }
        _ => Err("a size is bytes, or like 128MB or 2GiB".into()),
    }
}

/// The machine's, or its container's if that is less.
pub fn memory_bytes() -> u64 {
    let read = |path| std::fs::read_to_string(path).ok();
    let machine =
        read("/proc/meminfo").and_then(|info| Some(info.split_whitespace().nth(1)?.parse::<u64>().ok()? << 10));
    let container = read("/sys/fs/cgroup/memory.max").and_then(|limit| limit.trim().parse().ok());
    machine.into_iter().chain(container).min().unwrap_or(8 << 30)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_parse() {
        let good = [
            ("0", 0),
            ("4096", 4096),
            ("128MB", 128_000_000),
            ("2GiB", 2 << 30),
            ("1.5 kib", 1536),
            ("3g", 3e9 as u64),
        ];
        for (text, bytes) in good {
            assert_eq!(parse(text), Ok(bytes), "{text}");
        }
        for text in ["", "MB", "-1", "12 parsecs", "nan", "inf", "1e3", "99999999TB"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
