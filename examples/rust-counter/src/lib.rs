//! A Tagalong function written straight against the guest ABI: a counter whose argument and result are decimal numbers.

mod host;

const MANIFEST: &str = r#"{"counter": {"consistency": "strict", "methods": {
    "add": {"write": true, "access": 1},
    "get": {"write": false, "access": 1}
}}}"#;

/// Runs once, just before the snapshot from which every call starts.
#[no_mangle]
pub extern "C" fn tagalong_manifest() {
    std::panic::set_hook(Box::new(|panic| host::finish(Err(panic.to_string()))));
    // Leave room on the heap: a call that grows the memory is sent to a slower path.
    drop(std::hint::black_box(Vec::<u8>::with_capacity(256 << 10)));
    host::finish(Ok(MANIFEST.into()));
}

#[no_mangle]
pub extern "C" fn tagalong_call() {
    host::finish(match host::method().as_slice() {
        b"add" => add(&host::argument()),
        b"get" => Ok(host::count("count").to_string()),
        _ => Err("there is no such method".into()),
    });
}

fn add(argument: &[u8]) -> Result<String, String> {
    let n = String::from_utf8_lossy(argument)
        .trim()
        .parse()
        .map_err(|error| format!("the argument must be an integer: {error}"))?;
    Ok(host::add("count", n).to_string())
}
