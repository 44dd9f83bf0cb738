# A third of a query node's memory held nothing

## The problem

In [the first `full` run that counted](where-the-time-goes.md), each query node had 6.3 GiB resident and under 4 allocated. From second 900 that kept it at the mark where it
[returns each block as it is freed](allocator-slack.md), and does without huge pages. The four then took over 100,000 page faults a second, and the run's last minutes were its slowest.

Our first guess was that freed pages were waiting to be purged. But a purge gave back only about 50 MB. Reading mimalloc 3.3.2 showed two causes.

- **Padding.** Rust always names an alignment, and mimalloc then adds that much, less one, to any block of over 4 KiB. A column of 65,536 codes of two or four bytes has exactly the size of a class, so it took the next,
  which is a quarter larger.
- **Pages of 4 MiB.** Blocks of 84 to 512 KiB come from such pages, with one or more for each class and each thread. A query node has over a hundred threads, and one cached column keeps its page from being used for another size.

## The options

| option | why, or why not |
|---|---|
| **Name no alignment where the block has it anyway** | A wrapper of a few lines. Other large blocks ask for 4 KiB, which is the one alignment that is not padded. |
| **Compile mimalloc without those pages** | Each such block then has a page of its own, in steps of 64 KiB, and any thread can use that room again for any size. |
| The same by `CFLAGS` | It would reach every C library, and Cargo would build all that depends on them again. So `crates/silt/build.rs` compiles its own copy. |
| Fewer threads | [It helped delta nodes](threads-and-memory.md). A query node needs one for each core in several pools. Not tried. |

## What each gave

Three release builds took turns on an idle VM with 32 AMD EPYC cores, with a new seed each time:

```
silt bench --size quick --warm-up 20 --measure 60 --check-one-in 4 --compare-one-in 20 -- --query-memory 6GiB
```

That limit is a fifth less than `full` has, so that a short run meets it. All nine runs counted. Query nodes had 10.6 to 11.2 GiB allocated in each, and delta nodes 3.2 to 3.9.

| | `284fcf47` | no padding | and no pages of 4 MiB |
|---|---|---|---|
| Query nodes' resident size at the end, GiB | 19.5, 19.8, 19.6 | 18.9, 18.4, 19.5 | **15.9, 15.9, 15.7** |
| Their page faults, thousands a second | 35, 25, 28 | 12, 12, 26 | **2, 3, 3** |
| Delta nodes' resident size at the end, GiB | 8.0, 7.9, 7.5 | 7.3, 7.4, 7.8 | 5.0, 5.7, 6.3 |
| All nodes' peak, GiB | 30.1, 29.5, 30.1 | 30.1, 29.1, 30.7 | **23.8, 24.0, 23.9** |
| Dashboard p50 | 47, 46, 47 | 47, 45, 115 | 45, 43, 45 |
| Dashboard p99 | 189, 142, 166 | 119, 136, 314 | 116, 103, 143 |
| Query nodes' CPU for a change, µs | 7.2, 6.9, 7.6 | 6.4, 6.3, 7.7 | 6.5, 7.2, 6.3 |
| Delta nodes' | 6.8, 6.7, 7.4 | 7.2, 7.0, 8.3 | 7.4, 7.6, 7.5 |

The host took eight cores during the third run of the middle column, so its times say nothing. In the first two columns the nodes reached their mark, which hides how much more they would have had.

We expected the padding to be a third of the waste. Alone it only halved the faults, and the pages were most of it. A p99 of 300 dashboards is their third worst, and the first and last ranges just overlap.

**The cost:** delta nodes took about 8% more CPU for a change in the stream alone, though their cores in the measured time were within the old range or just above. A block of 65 KiB now takes 128.
The half-hour run has not been repeated, so we do not know how much of its drift this ends.
