// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// Takes ether off the chain for good, and lists what the ledger owes for it. Each gwei is one unit there.
///
/// Every engine puts this code into its state, so a change to it is a fork. `withdrawals.hex` is its compiled form.
contract Withdrawals {
    struct Entry {
        bytes32 to;
        uint64 amount;
        uint64 blockNumber;
    }

    event Withdrawal(uint256 indexed number, address indexed from, bytes32 indexed to, uint64 amount);

    Entry[] private entries;
    /// In wei. The rest of this contract's balance backs the genesis file's ether.
    uint256 private withdrawn;

    /// Gives the withdrawal's number. `to` is a key on the ledger.
    function withdraw(bytes32 to) external payable returns (uint256 number) {
        require(msg.value > 0 && msg.value % 1 gwei == 0, "the amount must be a whole number of gwei, above 0");
        require(!isWeak(to), "the receiving key has small order, so anyone can sign for it");
        withdrawn += msg.value;
        require(unbacked() == 0, "the genesis file's ether is not backed by deposits");
        // Now no more ether exists than was deposited, and the ledger counts in 64 bits.
        uint64 amount = uint64(msg.value / 1 gwei);
        number = entries.length;
        entries.push(Entry(to, amount, uint64(block.number)));
        emit Withdrawal(number, msg.sender, to, amount);
    }

    /// Gives up ether with nothing in return. A deposit to this address does the same.
    function back() external payable {
        require(address(this).balance - withdrawn <= genesisEther(), "that is more than is unbacked");
    }

    /// How much ether, in wei, no deposit has paid for. Ether has no origin, so none can leave until this is 0.
    function unbacked() public view returns (uint256) {
        uint256 backing = address(this).balance - withdrawn;
        return backing < genesisEther() ? genesisEther() - backing : 0;
    }

    /// Up to 1,000 withdrawals, from the number `first` on.
    function list(uint256 first) external view returns (Entry[] memory page) {
        uint256 left = first < entries.length ? entries.length - first : 0;
        page = new Entry[](left < 1000 ? left : 1000);
        for (uint256 i = 0; i < page.length; i++) page[i] = entries[first + i];
    }

    /// The engine appends it to the code.
    function genesisEther() private pure returns (uint256 total) {
        assembly {
            codecopy(0, sub(codesize(), 32), 32)
            total := mload(0)
        }
    }

    /// Whether it encodes one of Ed25519's eight points of small order. The top bit of the last byte is only a sign.
    function isWeak(bytes32 key) private pure returns (bool) {
        uint256 y = uint256(key) & ~uint256(0x80);
        return y == 0 || y == 1 << 248
            || y == 0x26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05
            || y == 0xc7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a
            || y == 0xecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f
            || y == 0xedffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f
            || y == 0xeeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f;
    }
}
