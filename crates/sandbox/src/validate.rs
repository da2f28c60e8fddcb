//! Which bytes are a module of rules. The answer follows from the bytes alone, in time that is linear
//! in their length. Each limit is below the parser's and the compiler's own, so that theirs decide nothing.

use crate::{MODULE_BYTES_MAX, costs, imports};
use hollowmere_guest::abi::INBOX_BYTES;
use wasmparser::{
    BinaryReaderError, ConstExpr, Data, DataKind, Element, ElementItems, ElementKind, Export,
    ExternalKind, FuncType, FunctionBody, Global, Import, MemoryType, Operator as Op, Parser,
    Payload, Table, TypeRef, ValType, Validator, WasmFeatures,
};

pub const PAGE_BYTES: u64 = 1 << 16;
pub const FIRST_PAGES_MAX: u64 = 4;
pub const PAGES_MAX: u64 = 4096;
/// Of types, of functions, of the table's slots, and of the elements that fill them.
const ITEMS_MAX: usize = 4096;
/// Of imports, of exports, of globals, of each kind of segment, and of one function's parameters.
const FEW_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 256;
const INSTRUCTIONS_MAX: usize = 32_768;
const LOCALS_MAX: u32 = 1024;
/// Compiling 3,000 nested loops takes a minute.
const LOOP_DEPTH_MAX: usize = 16;
/// Bounds the time and the memory that compiling takes: see [`Function::complexity`].
const COMPLEXITY_MAX: u64 = 1 << 27;
/// Compiling takes up to 900 bytes and 5 µs for each: see [`Function::merges`].
const MERGES_MAX: u64 = 1 << 19;
const ALL_MERGES_MAX: u64 = 1 << 21;

/// No threads, vectors, exceptions, changing tables or passive segments: memory and globals are all the state.
const FEATURES: WasmFeatures = WasmFeatures::WASM1
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

/// Why some bytes are no module of rules. No hash may cover the words.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is no valid module of rules: {0}")]
pub struct Invalid(pub(crate) String);

impl From<BinaryReaderError> for Invalid {
    fn from(error: BinaryReaderError) -> Self {
        Self(error.to_string())
    }
}

type Result<T = ()> = std::result::Result<T, Invalid>;

/// The parts of a module that has passed every check but [`crate::About`].
#[derive(Default)]
pub struct Valid<'a> {
    pub types: Vec<FuncType>,
    pub imports: Vec<Import<'a>>,
    pub functions: Vec<Function<'a>>,
    pub tables: Vec<Table<'a>>,
    pub first_pages: u64,
    pub pages_max: u64,
    pub globals: Vec<Global<'a>>,
    pub elements: Vec<Element<'a>>,
    pub data: Vec<Data<'a>>,
    /// A function's index.
    pub run: u32,
    /// An address.
    pub inbox: u32,
}

pub struct Function<'a> {
    pub ty: u32,
    /// Without the parameters, in groups of one type.
    pub declared: Vec<(u32, ValType)>,
    /// With the parameters.
    pub local_count: u32,
    pub ops: Vec<Op<'a>>,
}

fn require(is_so: bool, otherwise: &str) -> Result {
    if is_so { Ok(()) } else { Err(Invalid(otherwise.into())) }
}

fn at_most<N: PartialOrd + std::fmt::Display>(count: N, limit: N, what: &str) -> Result {
    if count <= limit { Ok(()) } else { Err(Invalid(format!("{count} {what} are over {limit}"))) }
}

fn all<T>(items: impl IntoIterator<Item = wasmparser::Result<T>>) -> Result<Vec<T>> {
    Ok(items.into_iter().collect::<wasmparser::Result<_>>()?)
}

/// Without imported globals, every initial value and offset is one constant.
fn address(expression: &ConstExpr) -> Option<u64> {
    let Ok(Op::I32Const { value }) = expression.get_operators_reader().read() else { return None };
    Some(value.cast_unsigned().into())
}

pub fn validate(wasm: &[u8]) -> Result<Valid<'_>> {
    at_most(wasm.len(), MODULE_BYTES_MAX, "bytes")?;
    Validator::new_with_features(FEATURES).validate_all(wasm)?;
    let mut module = Valid::default();
    let (mut function_types, mut memories, mut exports) = (Vec::new(), Vec::new(), Vec::new());
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::TypeSection(section) => {
                module.types = all(section.into_iter_err_on_gc_types())?;
            }
            Payload::ImportSection(section) => module.imports = all(section.into_imports())?,
            Payload::FunctionSection(section) => function_types = all(section)?,
            Payload::TableSection(section) => module.tables = all(section)?,
            Payload::MemorySection(section) => memories = all(section)?,
            Payload::GlobalSection(section) => module.globals = all(section)?,
            Payload::ExportSection(section) => exports = all(section)?,
            Payload::ElementSection(section) => module.elements = all(section)?,
            Payload::DataSection(section) => module.data = all(section)?,
            Payload::CodeSectionEntry(body) => {
                let ty = function_types[module.functions.len()];
                module.functions.push(Function::read(ty, &module.types[ty as usize], &body)?);
            }
            Payload::CustomSection(section) => {
                at_most(section.name().len(), NAME_BYTES_MAX, "bytes of a section's name")?;
            }
            Payload::StartSection { .. } => require(false, "it has a start function")?,
            Payload::DataCountSection { .. } => require(false, "it has a data count section")?,
            _ => {}
        }
    }
    module.check_sizes()?;
    module.check_imports()?;
    module.check_table()?;
    module.read_memory(&memories)?;
    module.read_exports(&exports)?;
    Ok(module)
}

impl<'a> Function<'a> {
    pub fn weight(&self) -> u32 {
        costs::frame_weight(self.local_count, self.ops.len())
    }

    fn read(ty: u32, signature: &FuncType, body: &FunctionBody<'a>) -> Result<Self> {
        let declared = all(body.get_locals_reader()?)?;
        let local_count =
            signature.params().len() as u32 + declared.iter().map(|it| it.0).sum::<u32>();
        at_most(local_count, LOCALS_MAX, "locals of a function")?;
        let function = Self { ty, declared, local_count, ops: all(body.get_operators_reader()?)? };
        at_most(function.length(), INSTRUCTIONS_MAX, "instructions of a function")?;
        at_most(function.loop_depth(), LOOP_DEPTH_MAX, "nested loops")?;
        at_most(function.merges(), MERGES_MAX, "merges of a function's locals")?;
        Ok(function)
    }

    fn loop_depth(&self) -> usize {
        // For each open block, how many loops are open in it.
        let (mut depths, mut deepest) = (vec![0], 0);
        for op in &self.ops {
            let depth = depths.last().copied().unwrap_or(0);
            match op {
                Op::Block { .. } | Op::If { .. } => depths.push(depth),
                Op::Loop { .. } => depths.push(depth + 1),
                Op::End => _ = depths.pop(),
                _ => {}
            }
            deepest = deepest.max(depth);
        }
        deepest
    }

    /// In instructions, where each target in a table of branches counts as one more.
    fn length(&self) -> usize {
        self.ops.len() + self.targets()
    }

    fn targets(&self) -> usize {
        let targets = |op: &Op| if let Op::BrTable { targets } = op { targets.len() } else { 0 };
        self.ops.iter().map(|op| targets(op) as usize).sum()
    }

    fn runs(&self) -> usize {
        self.ops.iter().filter(|op| costs::ends_run(op)).count()
    }

    /// Each local may have a value of its own on each edge between runs, which costs no instruction.
    fn merges(&self) -> u64 {
        u64::from(self.local_count) * (self.runs() + self.targets()) as u64
    }

    /// A compiler may keep each instruction's result alive through each run, so its work grows with their product.
    fn complexity(&self) -> u64 {
        self.runs() as u64 * self.length() as u64
    }
}

impl Valid<'_> {
    pub fn import_count(&self) -> u32 {
        self.imports.len() as u32
    }

    fn check_sizes(&self) -> Result {
        at_most(self.types.len(), ITEMS_MAX, "types")?;
        at_most(self.functions.len(), ITEMS_MAX, "functions")?;
        self.types.iter().try_for_each(|it| at_most(it.params().len(), FEW_MAX, "parameters"))?;
        at_most(self.imports.len(), FEW_MAX, "imports")?;
        at_most(self.globals.len(), FEW_MAX, "globals")?;
        at_most(self.elements.len(), FEW_MAX, "element segments")?;
        at_most(self.data.len(), FEW_MAX, "data segments")?;
        let merges = self.functions.iter().map(Function::merges).sum();
        at_most(merges, ALL_MERGES_MAX, "merges of locals")?;
        let complexity = self.functions.iter().map(Function::complexity).sum();
        at_most(complexity, COMPLEXITY_MAX, "units of complexity")
    }

    fn check_imports(&self) -> Result {
        self.imports.iter().try_for_each(|&Import { module, name, ty }| {
            let signature = imports::signature(name).filter(|_| module == imports::MODULE);
            let is_known = matches!((ty, signature), (TypeRef::Func(ty), Some(signature))
                if self.types[ty as usize] == signature);
            require(
                is_known,
                &format!("the engine has no such import as its {module:.40}.{name:.40}"),
            )
        })
    }

    fn check_table(&self) -> Result {
        let (slots, mut total) = (self.tables.first().map_or(0, |table| table.ty.initial), 0);
        at_most(slots, ITEMS_MAX as u64, "slots of the table")?;
        for Element { kind, items, .. } in &self.elements {
            let (
                ElementKind::Active { table_index: None, offset_expr },
                ElementItems::Functions(items),
            ) = (kind, items)
            else {
                return require(false, "an element segment is not of WebAssembly 1");
            };
            let items = all(items.clone())?;
            let fits = address(offset_expr).is_some_and(|at| at + items.len() as u64 <= slots);
            require(fits, "an element segment lies outside the table")?;
            require(
                items.iter().all(|&it| it >= self.import_count()),
                "an import is in the table",
            )?;
            total += items.len();
        }
        at_most(total, ITEMS_MAX, "elements")
    }

    fn read_memory(&mut self, memories: &[MemoryType]) -> Result {
        let [memory] = memories else { return require(false, "it has no memory") };
        at_most(memory.initial, FIRST_PAGES_MAX, "pages of the first memory")?;
        self.first_pages = memory.initial;
        self.pages_max = memory.maximum.unwrap_or(PAGES_MAX).min(PAGES_MAX);
        for Data { kind, data, .. } in &self.data {
            let DataKind::Active { offset_expr, .. } = kind else {
                return require(false, "a data segment is passive");
            };
            require(self.holds(offset_expr, data.len()), "a data segment lies outside the memory")?;
        }
        let total = self.data.iter().map(|it| it.data.len() as u64).sum();
        at_most(total, self.first_pages * PAGE_BYTES, "bytes of data")
    }

    fn holds(&self, at: &ConstExpr, length: usize) -> bool {
        address(at).is_some_and(|at| at + length as u64 <= self.first_pages * PAGE_BYTES)
    }

    fn read_exports(&mut self, exports: &[Export]) -> Result {
        at_most(exports.len(), FEW_MAX, "exports")?;
        let mut names = exports.iter().map(|it| it.name);
        names.try_for_each(|it| at_most(it.len(), NAME_BYTES_MAX, "bytes of an export's name"))?;
        let find = |name, kind| exports.iter().find(|it| (it.name, it.kind) == (name, kind));

        let is_run = |index: &u32| {
            let own = index.checked_sub(self.import_count()).map(|it| &self.functions[it as usize]);
            let signature = FuncType::new([ValType::I32], [ValType::I32]);
            own.is_some_and(|function| self.types[function.ty as usize] == signature)
        };
        let run = find("run", ExternalKind::Func).map(|it| it.index).filter(is_run);
        let inbox = find("inbox", ExternalKind::Global).map(|it| &self.globals[it.index as usize]);
        let inbox = inbox.filter(|it| !it.ty.mutable && self.holds(&it.init_expr, INBOX_BYTES));
        let inbox = inbox.and_then(|it| address(&it.init_expr));
        self.run = run.ok_or(Invalid("it exports no `run` of its own, from i32 to i32".into()))?;
        self.inbox =
            inbox.ok_or(Invalid("it exports no constant `inbox` in its memory".into()))? as u32;
        Ok(())
    }
}
