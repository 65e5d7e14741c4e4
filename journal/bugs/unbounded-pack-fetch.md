# A catch-up fetched 64 packs at once whatever their size

Found by a model that read the project's records.

## How it showed

By reading: after many large inputs, a returning master and its peer could each hold 64 packs of up to 56 MiB.

## Cause

The fetch was bounded by the number of packs only.

## Fix

A concurrent request asks for at most 512 KiB. A larger pack is requested again alone, and stored before the next.

## Test

`ReadmissionTest.returningMasterFetchesLargePacksOneAtATime`.

## Cost

One more round trip and one fsync per large pack. A peer of 0.3.0 or earlier ignores the limit.
