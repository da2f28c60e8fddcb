//! Modules of rules. Edits to bytes find flaws in the validator, but never a costly shape. So the script also
//! builds the module, from pieces that it repeats and nests up to the limits.

use super::Script;
use hollowmere_game::{Context, Subject, WorldParams};
use hollowmere_sandbox::{LoadError, Module};
use hollowmere_state::{DESCRIPTION_UNITS_MAX, Rules};
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, DataSection, ExportKind, ExportSection, Function,
    FunctionSection, GlobalSection, GlobalType, Instruction, MemArg, MemorySection, MemoryType,
    TypeSection, ValType::I32,
};

/// The answer to `about`, and then its bytes: version 1 of the game "x".
const ABOUT: &[u8] = b"\x10\0\0\0\x02\0\0\0\x01\0\0\0\0\0\0\0\x01x";
const FUNCTIONS_MAX: u32 = 4;
/// A little over the validator's limit.
const INSTRUCTIONS_MAX: usize = 34_000;
const MEMORY: MemArg = MemArg { offset: 4, align: 0, memory_index: 0 };

/// Whatever is valid compiles within the fuzzer's bounds on time and memory, and no call fails the machine.
pub fn modules(mut script: Script) {
    let (is_honest, mut edits) = (script.is_over(), Script(script.bytes()));
    let module = match Module::load(&edits.spoil(&build(&mut script))) {
        Ok(module) => module,
        Err(LoadError::Invalid(_)) => return assert!(!is_honest),
        Err(error) => panic!("{error}"),
    };
    let world = WorldParams::derive(1, 4, 104, 0);
    let call = || module.describe(&Context::new(&world), Subject::Verb(&[]), DESCRIPTION_UNITS_MAX);
    assert_eq!(call(), call(), "a call sees a trace of another");
}

fn build(script: &mut Script) -> Vec<u8> {
    let (mut types, mut functions) = (TypeSection::new(), FunctionSection::new());
    let (mut code, mut run) = (CodeSection::new(), Function::new([]));
    types.ty().function([I32], [I32]);
    // Every entry but `about` runs the first function that follows.
    let mut body = run.instructions();
    body.local_get(0).if_(BlockType::Empty).local_get(0).call(1).drop().end().i32_const(0).end();
    code.function(&run);
    let count = 1 + u32::from(script.byte()) % FUNCTIONS_MAX;
    for _ in 0..count {
        code.function(&function(script, count));
    }
    (0..=count).for_each(|_| _ = functions.function(0));

    let (memory64, shared, page_size_log2) = (false, false, None);
    let memory = MemoryType { minimum: 1, maximum: None, memory64, shared, page_size_log2 };
    let inbox = GlobalType { val_type: I32, mutable: false, shared };
    let mut exports = ExportSection::new();
    exports.export("run", ExportKind::Func, 0).export("inbox", ExportKind::Global, 0);
    let mut module = wasm_encoder::Module::new();
    module
        .section(&types)
        .section(&functions)
        .section(MemorySection::new().memory(memory))
        .section(GlobalSection::new().global(inbox, &ConstExpr::i32_const(1024)))
        .section(&exports)
        .section(&code)
        .section(DataSection::new().active(0, &ConstExpr::i32_const(0), ABOUT.iter().copied()));
    module.finish()
}

fn function(script: &mut Script, function_count: u32) -> Function {
    use Instruction::*;
    let local_count = 1 + script.below(1024) as u32;
    let (mut ops, mut depth, mut local) = (Vec::new(), 0, 0);
    for _ in 0..script.byte() % 16 {
        let (kinds, repeats) = (script.take(3), 1 << (script.byte() % 13));
        for kind in kinds.iter().cycle().take(repeats + script.below(repeats)) {
            // Each piece leaves the stack as it was.
            local = (local + u32::from(kind >> 7)) % local_count;
            let (get, set) = (LocalGet(local), LocalSet(local));
            let (other, label) = (LocalGet((local + 1) % local_count), local % depth.max(1));
            let (piece, new_depth) = match kind % 16 {
                0 => (vec![Block(BlockType::Empty)], depth + 1),
                1 => (vec![Loop(BlockType::Empty)], depth + 1),
                2 => (vec![get, If(BlockType::Empty)], depth + 1),
                3 if depth > 0 => (vec![End], depth - 1),
                4 if depth > 0 => (vec![get, BrIf(label)], depth),
                5 if depth > 0 => (vec![get, BrTable((0..depth).collect(), label)], depth),
                6 => (vec![get, I32Load8U(MEMORY), set], depth),
                7 => (vec![get, other, I32Store(MEMORY)], depth),
                8 => (vec![get, Call(1 + local % function_count), set], depth),
                9 => (vec![get.clone(), other, get, MemoryFill(0)], depth),
                10 => (vec![get, MemoryGrow(0), set], depth),
                11 => (vec![get, other, I32Const(1), I32Or, I32DivU, set], depth),
                12 => (vec![get, F64ConvertI32U, F64Sqrt, I32TruncF64U, set], depth),
                13 => (vec![LocalGet(0), I32Const(ops.len() as i32), I32Mul, set], depth),
                14 => (vec![I32Const(ops.len() as i32), set], depth),
                _ => (vec![get, other, I32Mul, set], depth),
            };
            if ops.len() < INSTRUCTIONS_MAX {
                ops.extend(piece);
                depth = new_depth;
            }
        }
    }
    ops.extend(std::iter::repeat_n(End, depth as usize));
    // Every local lives to the end.
    ops.push(I32Const(0));
    ops.extend((0..local_count).flat_map(|local| [LocalGet(local), I32Xor]).chain([End]));
    let mut function = Function::new([(local_count - 1, I32)]);
    ops.iter().for_each(|op| _ = function.instruction(op));
    function
}
