//! Whether this process can run modules at all, which a node must know before a tick depends on it.

use crate::{LoadError, Module};
use wasm_encoder::{
    CodeSection, ConstExpr, DataSection, ExportKind, ExportSection, Function, FunctionSection,
    GlobalSection, GlobalType, MemorySection, MemoryType, TypeSection, ValType::I32,
};

/// The answer to `about`, and then its bytes: version 1 of the game "x".
const ABOUT: &[u8] = b"\x10\0\0\0\x02\0\0\0\x01\0\0\0\0\0\0\0\x01x";

/// Compiles and calls the least of modules, in a few milliseconds.
pub fn probe() -> Result<(), LoadError> {
    let memory = MemoryType {
        minimum: 1,
        maximum: None,
        memory64: false,
        shared: false,
        page_size_log2: None,
    };
    let inbox = GlobalType { val_type: I32, mutable: false, shared: false };
    let (mut types, mut run) = (TypeSection::new(), Function::new([]));
    types.ty().function([I32], [I32]);
    run.instructions().i32_const(0).end();
    let mut exports = ExportSection::new();
    exports.export("run", ExportKind::Func, 0).export("inbox", ExportKind::Global, 0);
    let mut module = wasm_encoder::Module::new();
    module
        .section(&types)
        .section(FunctionSection::new().function(0))
        .section(MemorySection::new().memory(memory))
        .section(GlobalSection::new().global(inbox, &ConstExpr::i32_const(1024)))
        .section(&exports)
        .section(CodeSection::new().function(&run))
        .section(DataSection::new().active(0, &ConstExpr::i32_const(0), ABOUT.iter().copied()));
    Module::load(&module.finish()).map(drop)
}
