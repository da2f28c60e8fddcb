"""Merkle proofs against a certified header (docs/reference/protocol.md, section 5)."""

from .borsh import check, encode
from .layouts import EMPTY, EntityProof, Header, PageProof, Proof, Receipt, ReceiptsProof, digest, digest_or_empty

ID_DEPTH = 12


def verify_leaves(proof: Proof, depth: int, leaves: dict[int, bytes], root: bytes, what: str) -> None:
    """Each leaf's index must come from what the caller asked for, never from the answer."""
    false = f"{what} is not the certified one"
    check(EMPTY not in proof.hashes, false)
    present, hashes, sibling = int.from_bytes(proof.present, "little"), proof.hashes[::-1], 0
    for _ in range(depth):
        parents = {}
        for parent in sorted({index // 4 for index in leaves}):
            children = b""
            for index in range(4 * parent, 4 * parent + 4):
                if index in leaves:
                    children += leaves[index]
                    continue
                is_present, sibling = present >> sibling & 1, sibling + 1
                check(hashes or not is_present, false)
                children += hashes.pop() if is_present else EMPTY
            parents[parent] = digest("node", children) if any(children) else EMPTY
        leaves = parents
    is_spent = not hashes and present >> sibling == 0 and len(proof.present) == (sibling + 7) // 8
    check(leaves == {0: root} and is_spent, false)


def verify_receipts(header: Header, citizen: int, proof: ReceiptsProof) -> list[Receipt]:
    leaf = digest("receipts", encode(list[Receipt], proof.receipts)) if proof.receipts else EMPTY
    verify_leaves(proof.proof, ID_DEPTH, {citizen: leaf}, header.receipts, "the list of receipts")
    return proof.receipts


def entity_leaf(record: bytes, pages: bytes) -> bytes:
    return digest("entity", pages + record) if record or pages != EMPTY else EMPTY


def verify_entity(header: Header, entity: int, proof: EntityProof) -> bytes:
    leaf = entity_leaf(proof.record, proof.pages)
    verify_leaves(proof.proof, ID_DEPTH, {entity: leaf}, header.entities, "the record")
    return proof.record


def verify_page(header: Header, entity: int, number: int, proof: PageProof) -> bytes:
    verify_entity(header, entity, proof.entity)
    check(digest_or_empty("pages", b"".join(proof.hashes)) == proof.entity.pages, "the pages are not the entity's")
    check(proof.hashes[number : number + 1] == [digest("page", proof.page)], "the page is not the certified one")
    return proof.page
