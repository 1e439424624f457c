//! Safe wrappers for the imports that this function uses.

mod abi {
    #[link(wasm_import_module = "tagalong_v1")]
    extern "C" {
        pub fn input(field: u32) -> i32;
        pub fn take(to: *mut u8);
        pub fn count(key: *const u8, key_len: usize) -> i64;
        pub fn add(key: *const u8, key_len: usize, n: i64) -> i64;
        pub fn result(bytes: *const u8, len: usize);
        pub fn fail(text: *const u8, len: usize);
    }
}

/// Copies in the answer whose length the host has just given.
fn take(len: i32) -> Vec<u8> {
    let mut bytes = vec![0; len as usize];
    unsafe { abi::take(bytes.as_mut_ptr()) };
    bytes
}

pub fn method() -> Vec<u8> {
    take(unsafe { abi::input(1) })
}

pub fn argument() -> Vec<u8> {
    take(unsafe { abi::input(2) })
}

pub fn count(key: &str) -> i64 {
    unsafe { abi::count(key.as_ptr(), key.len()) }
}

pub fn add(key: &str, n: i64) -> i64 {
    unsafe { abi::add(key.as_ptr(), key.len(), n) }
}

pub fn finish(outcome: Result<String, String>) {
    match outcome {
        Ok(text) => unsafe { abi::result(text.as_ptr(), text.len()) },
        Err(text) => unsafe { abi::fail(text.as_ptr(), text.len()) },
    }
}
