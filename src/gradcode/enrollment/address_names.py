"""Assigns each source address the address in its node's name, which is at first its own.

A machine that moves keeps its name. If another one enrolls at its former address, the two addresses
exchange their names. The assignment stays one-to-one, so no holder gets more names than addresses.
"""

from collections.abc import Callable, Iterable

from gradcode.schema.revocations import RevocationRecord, RevocationSet


def list_exchange_records(records: RevocationSet) -> list[RevocationRecord]:
    """Return the exchanges of all roles, in the order in which they apply."""
    exchanges = (record for record in records if record.kind == "address_exchange")
    return sorted(exchanges, key=lambda record: (record.value, record.subject))


def find_name_address(exchanges: Iterable[RevocationRecord], role: str, address: str) -> str:
    """Return the address in the name that address has for role, after exchanges."""
    name_addresses: dict[str, str] = {}
    for record in exchanges:
        _, record_role, first, second = record.subject.split()
        if record_role == role:
            name_addresses |= {
                first: name_addresses.get(second, second),
                second: name_addresses.get(first, first),
            }
    return name_addresses.get(address, address)


def find_node_addresses(
    exchanges: Iterable[RevocationRecord], role: str, name_address: str
) -> set[str]:
    """Return the source addresses of the node whose name contains name_address, after exchanges.

    They include name_address, unless only newcomers at other addresses have received the name.
    """
    address, has_moved = name_address, False
    for record in exchanges:
        _, record_role, newcomer_address, moved_address = record.subject.split()
        if record_role == role and address == newcomer_address:
            address, has_moved = moved_address, True
        elif record_role == role and address == moved_address:
            address = newcomer_address
    return {address, name_address} if has_moved else {address}


def assign_name_address(
    records: RevocationSet, role: str, address: str, locate_node: Callable[[str], str | None]
) -> tuple[str, list[RevocationRecord]]:
    """Return the address in the name for a new key at address, and the exchanges that this needs.

    locate_node maps the address in a name to the source address of its connected node, if known.
    """
    exchanges, visited_addresses = list_exchange_records(records), {address}
    stored_count = len(exchanges)
    while True:
        name_address = find_name_address(exchanges, role, address)
        if (location := locate_node(name_address)) is None or location in visited_addresses:
            return name_address, exchanges[stored_count:]
        visited_addresses.add(location)
        index = exchanges[-1].value + 1 if exchanges else 1
        subject = f"{index} {role} {address} {location}"
        exchanges.append(RevocationRecord("address_exchange", subject, index))
