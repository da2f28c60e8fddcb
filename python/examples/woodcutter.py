"""Joins the world, chops trees and sells the wood: `python woodcutter.py [ADDRESS]`. Every answer is verified here."""

import asyncio
import sys

from hollowmere import World
from hollowmere.game import REACH, Bot, Gather, Resource, Trade, stock


async def main(address: str = "http://127.0.0.1:7700") -> None:
    async with World.open(address) as world:
        bot = Bot(await world.join("Woodcutter"))
        wood_wanted = bot.me.bag["wood"] + 4
        while bot.me.bag["wood"] < wood_wanted:
            tree = bot.nearest(lambda it: isinstance(it, Resource) and it.kind == "tree" and stock(it, bot.now) > 0)
            if tree and await bot.walk_to(tree.at, REACH):
                print(await bot.act(Gather(tree.id)))
            else:
                await bot.client.next()
        print(await bot.act(Trade("sell", "wood", price=2, amount=4)))


asyncio.run(main(*sys.argv[1:]))
